"""One of two ranks that restart with and without a checkpoint. test_restarts.py runs it."""

import contextlib
import sys
import time

import pytest
import torch
import torch.distributed as dist
from fbgemm_gpu.split_table_batched_embeddings_ops_training import GlobalWeightDecayDefinition, WeightDecayMode
from torchrec_accepted import BY_ROW, NAMES, Case, output_of, shard

import freshet.torchrec
from freshet.torch.record import check_unchanged
from freshet.v1.release_pb2 import Receipt

TABLES = {name: name for name in NAMES}
CASES = [Case(("rank 0", "row")), Case(("column", "copied")), Case(BY_ROW, raw_ids=True)]


def new_model(case, seed):
    torch.manual_seed(2 * seed + dist.get_rank())
    return shard(case)


def train(publisher, model, case, steps, on_save=None, **options):
    dist.barrier()
    with freshet.torchrec.attach(publisher, model, TABLES, extra_rows="delete", **options) as mirror:
        for step in steps:
            with mirror.step():
                output_of(model, case, step, apart=2**55 if case.raw_ids else 1).square().mean().backward()
            if step == 3 and on_save:
                on_save(model.state_dict())
    dist.barrier()


def local_tensors(model):
    state = model.state_dict().values()
    return [
        each
        for one in state
        for each in ([part.tensor for part in one.local_shards()] if hasattr(one, "local_shards") else [one])
    ]


def restart(publisher, case, patches):
    trained, midway = new_model(case, 1), new_model(case, 2)
    train(publisher, trained, case, range(6), midway.load_state_dict, other_run="replace")
    # run_rank.py has let this case replace the last one's options. Its restarts must pass the real check.
    patches.setattr("freshet.torch.earlier_options.check_unchanged", check_unchanged)
    saved = new_model(case, 2)
    saved.load_state_dict(trained.state_dict())
    unheard = new_model(case, 2)
    for ours, theirs in zip(local_tensors(unheard), local_tensors(trained), strict=True):
        ours.copy_(theirs)
    for restarted in saved, unheard, midway:
        train(publisher, trained, case, range(6, 12))
        for seed in 1, 3:  # the run's own, and another
            with pytest.raises(ValueError, match="restarts without its checkpoint"):
                freshet.torchrec.attach(publisher, new_model(case, seed), TABLES, extra_rows="delete")
        train(publisher, restarted, case, [])
    warmed_up = new_model(case, 1)
    output_of(warmed_up, case, 0, apart=2**55 if case.raw_ids else 1).square().mean().backward()
    train(publisher, trained, case, range(12, 18))
    with pytest.raises(ValueError, match="restarts without its checkpoint"):
        freshet.torchrec.attach(publisher, warmed_up, TABLES, extra_rows="delete")


def outlive_the_run(publisher, successor):
    """A job that is replaced while it runs must not make its checkpoints its successor's, on any rank."""
    case = CASES[0]
    old, restarted = new_model(case, 1), new_model(case, 2)
    options = {"extra_rows": "delete", "other_run": "replace"}
    with contextlib.suppress(ZeroDivisionError), freshet.torchrec.attach(publisher, old, TABLES, **options) as mirror:
        with mirror.step():
            output_of(old, case, 0, apart=1).square().mean().backward()
        mirror.flush()
        old.state_dict()
        origin, names = publisher._origin(lambda: True), mirror._proofs._runs.values()
        while not origin.list_receipts([NAMES[1]], names)[NAMES[1]].proven:
            time.sleep(0.05)
        train(successor, new_model(case, 3), case, range(2), other_run="replace")
        restarted.load_state_dict(old.state_dict())
        raise ZeroDivisionError
    dist.barrier()
    with pytest.raises(ValueError, match="restarts without its checkpoint"):
        freshet.torchrec.attach(publisher, restarted, TABLES, extra_rows="delete")


def change_the_plan(publisher):
    """The parts of the earlier plan are other rows, so they do not add up with a part of this one."""
    model = new_model(CASES[0], 1)
    for rank, state in (1, Receipt.STATE_OPEN), (0, Receipt.STATE_WHOLE):
        if rank == dist.get_rank():
            freshet.torchrec.attach(publisher, model, TABLES, extra_rows="delete", other_run="replace").close()
            assert publisher._origin(lambda: True).list_receipts([NAMES[0]])[NAMES[0]].state == state
        dist.barrier()


def refuse_pending_decay(publisher):
    model = shard(
        Case(BY_ROW, optimizer="EXACT_ROWWISE_ADAGRAD"),
        weight_decay_mode=WeightDecayMode.DECOUPLE_GLOBAL,
        weight_decay=0.1,
        global_weight_decay=GlobalWeightDecayDefinition(),
    )
    with pytest.raises(ValueError, match="DECOUPLE_GLOBAL"):
        freshet.torchrec.attach(publisher, model, TABLES)


def main(rank, folder, *origins):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=int(rank), world_size=2)
    with freshet.Publisher(origins, f"rank-{rank}") as publisher:
        with freshet.Publisher(origins, f"successor-{rank}") as successor:
            outlive_the_run(publisher, successor)
        for case in CASES:
            with pytest.MonkeyPatch.context() as patches:
                restart(publisher, case, patches)
        change_the_plan(publisher)
        refuse_pending_decay(publisher)
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
