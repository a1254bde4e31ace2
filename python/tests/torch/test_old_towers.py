"""Towers that 5d53c00 and a173961 really published: see old_towers/write.py."""

import runpy
import subprocess
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_model, save_model

import freshet.torch
from freshet import FreshetError
from freshet.local import Cluster
from freshet.torch.layout import LAYOUT_ID, tags_id

FOLDER = Path(__file__).with_name("old_towers")
WRITER = runpy.run_path(str(FOLDER / "write.py"))
towers = WRITER["towers"]


@pytest.fixture(scope="module")
def cluster():
    with Cluster([*WRITER["TABLES"], {"name": "users", "format": "fp32", "dimension": 4}]) as cluster:
        yield cluster


@pytest.fixture(params=["5d53c00", "a173961"])
def version(request):
    return request.param


@pytest.fixture
def roll_back(cluster, version):
    def roll_back(*arguments):
        """Returns what the command complains of, if it fails."""
        command = ["freshet", "import", FOLDER / version / "export", "--others=delete", "--config", cluster.config]
        ended = subprocess.run([*command, *arguments], capture_output=True, text=True)
        return ended.stderr if ended.returncode else ""

    return roll_back


@pytest.fixture(autouse=True)
def upgraded(publisher, reader, eventually, roll_back):
    """Leaves the cluster with the old version's rows, bit for bit, and no others."""
    ids = {name: [0, LAYOUT_ID, tags_id(publisher.table(name), publisher._partitions)] for name in WRITER["FORMATS"]}
    deleted = {name: publisher.delete(name, ids[name]) for name in ids}
    assert not roll_back()
    for name, (weights, *descriptions) in ids.items():
        eventually(lambda n=name, id=weights: reader.lookup(n, [id]).versions[0] > deleted[n][0])
        eventually(lambda n=name, id=weights: reader.lookup(n, [id]).found[0])
        eventually(lambda n=name, ids=descriptions: not any(reader.lookup(n, [id]).found[0] for id in ids))


@pytest.fixture
def trained(version):
    model = towers()
    load_model(model, FOLDER / version / "trained.safetensors")
    return model


@pytest.fixture
def expect(reader, eventually):
    def expect(table, ranker, trained, atol=0):
        def check():
            freshet.torch.load_dense(reader, table, ranker)
            for name, tensor in ranker.state_dict().items():
                assert torch.allclose(tensor.float(), trained.state_dict()[name].float(), 0, atol) or "tracked" in name

        eventually(check)

    return expect


@pytest.mark.parametrize(
    ("table", "written_by"), [("tower", None), ("quantised", None), ("tied", "attach"), ("tied_import", "import")]
)
def test_a_migrated_tower_has_the_old_trainers_weights(publisher, reader, trained, expect, table, written_by):
    ranker = towers()[table]
    with pytest.raises(FreshetError, match="migrate_dense"):
        freshet.torch.load_dense(reader, table, ranker)
    for _ in range(2):  # A second call must not rearrange the weights again.
        freshet.torch.migrate_dense(publisher, table, ranker, written_by=written_by)
    expect(table, ranker, trained[table], atol=1 / 500 if table == "quantised" else 0)


def test_a_tower_is_migrated_without_the_embeddings_inside_it(publisher, reader, trained, expect):
    ranker = towers()["nested"]
    freshet.torch.migrate_dense(publisher, "nested", ranker)
    ranker["users"] = freshet.torch.Embedding(reader, "users")
    expect("nested", ranker, trained["nested"])


def test_a_migration_that_could_be_wrong_is_refused(publisher):
    with pytest.raises(ValueError, match="written_by"):
        freshet.torch.migrate_dense(publisher, "tied", towers()["tied"])
    with pytest.raises(ValueError, match="build it as the trainer did"):
        freshet.torch.migrate_dense(publisher, "tower", towers()["quantised"])
    assert publisher._read(publisher.table("tower"), LAYOUT_ID, lambda: True) is None


def test_a_new_trainer_replaces_an_old_tower_and_a_rollback_brings_it_back(
    publisher, trained, expect, roll_back, tmp_path
):
    new, like = towers(), tmp_path / "like.safetensors"
    freshet.torch.attach(publisher, [], {"tower": new["tower"]}).close()
    assert "--layout tower=FILE" in roll_back()
    expect("tower", towers()["tower"], new["tower"])
    save_model(towers(), like)
    assert "has several names" in roll_back(f"--layout=tower={like}", f"--layout=tied={like}")
    assert "has 5 weights" in roll_back(f"--layout=tower={like}", f"--layout=nested={like}")
    assert not roll_back(f"--layout=tower={like}")
    expect("tower", towers()["tower"], trained["tower"])
