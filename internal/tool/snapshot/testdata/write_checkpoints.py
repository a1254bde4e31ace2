"""Writes the folders in checkpoints/, each with the library that its name says. Run it again to try newer versions.

    pip install torch torchrec fbgemm-gpu-cpu safetensors huggingface_hub transformers peft optimum-quanto
    python write_checkpoints.py

checkpoints/versions.txt lists the versions that wrote the committed files.
"""

import shutil
import tempfile
from importlib.metadata import version
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from safetensors.torch import save_file, save_model
from torch import nn

ROOT = Path(__file__).resolve().parent / "checkpoints"


def model():
    torch.manual_seed(0)
    tower = nn.Sequential(nn.Linear(6, 6), nn.Conv1d(3, 3, 3), nn.BatchNorm1d(3))
    return nn.ModuleDict({"users": nn.Embedding(10, 8), "shops": nn.Embedding(7, 8), "tower": tower})


def tied_model():
    tied = model()
    tied.shops = tied.users
    tied.tower.append(tied.tower[0])
    return tied


def folder(name):
    (ROOT / name).mkdir(parents=True, exist_ok=True)
    return ROOT / name


def save(name, state):
    save_file({key: value.clone() for key, value in state.items()}, folder(name) / "model.safetensors")


def write_safetensors():
    save("plain", model().state_dict())
    save_model(tied_model(), folder("safetensors-tied") / "model.safetensors")
    untied = {key: value for key, value in tied_model().state_dict().items() if not key.startswith("tower.3")}
    save("plain-untied", untied)
    weights, keys = model().users.weight.detach(), torch.arange(10, 0, -1) * 10**12
    save("plain-ids", {"users.weight": weights, "users.ids": keys})
    save("hash-table", {"users-values": weights, "users-keys": keys, "users-freqs": keys % 9})


def write_hugging_face():
    import peft
    import transformers
    from huggingface_hub import save_torch_model, save_torch_state_dict
    from optimum import quanto

    save_torch_model(model(), folder("hub-sharded"), max_shard_size=400)
    save_torch_model(tied_model(), folder("hub-tied"), max_shard_size=400)
    state = {"users.weight": model().users.weight.detach(), "users.ids": torch.arange(10, 0, -1) * 10**12}
    save_torch_state_dict(state, folder("hub-ids-apart"), max_shard_size=320)

    sizes = {"vocab_size": 10, "n_positions": 2, "n_embd": 8, "n_layer": 0, "n_head": 1}
    gpt = transformers.GPT2LMHeadModel(transformers.GPT2Config(**sizes, bos_token_id=0, eos_token_id=0))
    gpt.transformer.wte.load_state_dict(model().users.state_dict())
    whole, sharded = {}, {"max_shard_size": 320}
    for name, saves in {
        "transformers-sharded": [sharded],
        "transformers-old-index": [sharded, whole],
        "transformers-old-file": [whole, sharded],
        "transformers-variants": [whole, {"variant": "ema"}],
        "transformers-sharded-variants": [sharded, sharded | {"variant": "ema"}],
    }.items():
        for options in saves:
            gpt.save_pretrained(folder(name), **options)

    adapted = peft.get_peft_model(model(), peft.LoraConfig(target_modules=["users"], r=2))
    save("peft-state-dict", adapted.state_dict())
    save("peft-beside-base", model().state_dict())
    adapted.save_pretrained(folder("peft-beside-base"))

    quantised = model()
    quanto.quantize(quantised, weights=quanto.qint8)
    quanto.freeze(quantised)
    save("quanto", quantised.state_dict())


def write_torchrec():
    import torchrec
    from torchrec.modules import mc_modules
    from torchrec.modules.hash_mc_modules import HashZchManagedCollisionModule
    from torchrec.modules.mc_embedding_modules import ManagedCollisionEmbeddingBagCollection
    from torchrec.quant import embedding_modules as quant

    def bags(name, dimension):
        torch.manual_seed(0)
        return torchrec.EmbeddingBagCollection([torchrec.EmbeddingBagConfig(7, dimension, name, feature_names=["f"])])

    each_row = torchrec.KeyedJaggedTensor(["f"], torch.arange(7), lengths=torch.ones(7, dtype=torch.long))
    for name, dimension, dtype, split in [
        ("int8", 24, torch.qint8, False),
        ("int8-split", 24, torch.qint8, True),
        ("int4", 8, torch.quint4x2, False),
        ("fp16", 8, torch.float16, False),
    ]:
        trained, observer = bags("t", dimension), torch.quantization.PlaceholderObserver.with_args
        trained.qconfig = torch.quantization.QConfig(observer(dtype=torch.float), observer(dtype=dtype))
        setattr(trained, quant.MODULE_ATTR_QUANT_STATE_DICT_SPLIT_SCALE_BIAS, split)
        quantised = quant.EmbeddingBagCollection.from_float(trained)
        save(f"torchrec-{name}", {key: getattr(value, "elem", value) for key, value in quantised.state_dict().items()})
        if name == "int8":
            save("torchrec-int8-lookups", {"wide.weight": quantised(each_row).values()})

    weights = {"wide": bags("t", 24).embedding_bags["t"].weight, "narrow": bags("t", 8).embedding_bags["t"].weight}
    packed = {name: torch.ops.fbgemm.FloatToFused8BitRowwiseQuantized(each.detach()) for name, each in weights.items()}
    save("fbgemm", packed)
    save("fbgemm-lookups", {name: torch.ops.fbgemm.Fused8BitRowwiseQuantizedToFloat(packed[name]) for name in packed})

    cpu = torch.device("cpu")
    for name, slots in {
        "mch": mc_modules.MCHManagedCollisionModule(7, cpu, mc_modules.LFU_EvictionPolicy(), 2),
        "hash-zch": HashZchManagedCollisionModule(7, cpu, 1),
    }.items():
        inner = bags("t", 8)
        collisions = mc_modules.ManagedCollisionCollection({"t": slots}, inner.embedding_bag_configs())
        save(f"torchrec-{name}", ManagedCollisionEmbeddingBagCollection(inner, collisions).state_dict())


def write_as_rank(rank, store):
    import torchrec
    from torch.distributed.tensor import Replicate, Shard, distribute_tensor, init_device_mesh
    from torchrec.distributed import DistributedModelParallel, sharding_plan
    from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
    from torchrec.distributed.types import ShardingPlan

    def write(name, state, **options):
        dcp.save(state, storage_writer=dcp.HuggingFaceStorageWriter(str(ROOT / name), **options))

    dist.init_process_group("gloo", init_method=f"file://{store}", rank=rank, world_size=3)
    mesh = init_device_mesh("cpu", (3,))

    def sharded(dimension):
        return {
            key: distribute_tensor(value, mesh, [Shard(dimension % value.dim()) if value.dim() else Replicate()])
            for key, value in model().state_dict().items()
        }

    write("dcp-rows", sharded(0), save_distributed=True)
    write("dcp-columns", sharded(-1), save_distributed=True)
    write("dcp-replicas", model().state_dict(), save_distributed=True)
    floats = {key: value for key, value in sharded(0).items() if value.is_floating_point()}  # It can join no others.
    write("dcp-consolidated", floats, save_distributed=True, enable_consolidation=True)
    write("dcp-overwritten", {"users.weight": distribute_tensor(torch.ones(9, 8), mesh, [Shard(0)])})
    dcp.save({"users.weight": sharded(0)["users.weight"]}, checkpoint_id=ROOT / "dcp-distcp")
    moments = {name: {"exp_avg": value} for name, value in sharded(0).items() if name.startswith(("users", "tower.0"))}
    trainer = {"model": sharded(-1), "optimizer": {"state": moments}, "step": 7}
    dcp.save(trainer, checkpoint_id=ROOT / "trainer-distcp")
    dcp.save({"users.weight": torch.ones(8, 10).T}, checkpoint_id=ROOT / "transposed-distcp")

    sizes, sharder = {"users": 10, "shops": 7}, EmbeddingBagCollectionSharder()
    configs = [torchrec.EmbeddingBagConfig(rows, 8, name, feature_names=[name]) for name, rows in sizes.items()]
    for name, ways in {
        "torchrec-sharded": {"users": sharding_plan.row_wise(), "shops": sharding_plan.column_wise(ranks=[2, 0])},
        "torchrec-two-shards-a-rank": dict.fromkeys(sizes, sharding_plan.column_wise(ranks=[0, 0])),
    }.items():
        bags = torchrec.EmbeddingBagCollection(configs, device=torch.device("meta"))
        plan = ShardingPlan({"": sharding_plan.construct_module_sharding_plan(bags, ways, sharder, 3, 3, "cpu")})
        state = DistributedModelParallel(bags, device=torch.device("cpu"), plan=plan, sharders=[sharder]).state_dict()
        for table in sizes:
            for shard in state[f"embedding_bags.{table}.weight"].local_shards():
                (row, column), (rows, columns) = shard.metadata.shard_offsets, shard.metadata.shard_sizes
                shard.tensor.copy_(model()[table].weight.detach()[row : row + rows, column : column + columns])
        write(name, state, save_distributed=True)
        dcp.save(state, checkpoint_id=ROOT / f"{name}-distcp")
    dist.destroy_process_group()


if __name__ == "__main__":
    shutil.rmtree(ROOT, ignore_errors=True)
    write_safetensors()
    write_hugging_face()
    write_torchrec()
    with tempfile.TemporaryDirectory() as scratch:
        torch.multiprocessing.spawn(write_as_rank, (f"{scratch}/store",), nprocs=3)
    for pattern in "*/*config.json", "*/README.md":  # An import reads none of these.
        for path in ROOT.glob(pattern):
            path.unlink()
    libraries = "torch", "torchrec", "safetensors", "huggingface_hub", "transformers", "peft", "optimum-quanto"
    (ROOT / "versions.txt").write_text("".join(f"{name} {version(name)}\n" for name in libraries))
