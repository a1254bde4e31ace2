"""Programs in C and C++ are built against a copy of what `make libfreshet` makes, with nothing else of the checkout."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster

TABLES = [
    {"name": "users", "format": "fp32", "dimension": 8},
    {"name": "items", "format": "fp16", "dimension": 8},
    *({"name": name, "format": "fp32", "dense": True} for name in ("tower", "unusual")),
]
REQUESTS = torch.randint(1000, (20, 6), generator=torch.Generator().manual_seed(0))


class Model(nn.Module):
    """That of libfreshet/examples/ranker.cc."""

    def __init__(self, mode="sum"):
        super().__init__()
        self.users, self.items = nn.Embedding(1000, 8), nn.EmbeddingBag(1000, 8, mode=mode)
        self.tower = nn.Sequential(nn.Linear(16, 4), nn.ReLU(), nn.Linear(4, 1))

    def forward(self, requests):
        items = nn.functional.embedding_bag(requests[:, 1:], self.items.weight.half().float(), mode=self.items.mode)
        return self.tower(torch.cat([self.users(requests[:, 0]), items], dim=1))[:, 0]


class Unusual(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Linear(2, 2, bias=False), nn.Linear(2, 2, bias=False)
        self.second.weight = self.first.weight
        self.norm = nn.BatchNorm1d(2, affine=False)
        self.norm(torch.randn(5, 2))
        self.register_buffer("order", torch.tensor([1, 0]))


def train(cluster, model, release="base", steps=0, **others):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    modules = dict(model.named_children()) | others
    with (
        Publisher(cluster.origin_addresses, release, release=release, tls=cluster.credentials("trainer")) as publisher,
        freshet.torch.attach(publisher, optimizer, modules),
    ):
        for _ in range(steps):
            optimizer.zero_grad()
            (model(REQUESTS) - 3).square().mean().backward()
            optimizer.step()
    return model


def operate(cluster, *arguments):
    options = ["--config", cluster.config, "--tls", cluster.credentials("operator")]
    subprocess.run(["freshet", "release", *arguments, *options], check=True)


def release(cluster, name, model):
    operate(cluster, "create", name)
    train(cluster, model, name, unusual=Unusual())
    operate(cluster, "complete", name)
    operate(cluster, "promote", name, "--when-ready")
    return model


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("library") / "libfreshet"
    shutil.copytree(Path(__file__).parents[3] / "out/libfreshet", folder)
    shutil.copy(Path(__file__).with_name("c_library_checks.c"), folder)
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", "freshet"],
        env=os.environ | {"PKG_CONFIG_PATH": str(folder / "lib/pkgconfig")},
        text=True,
    )
    for command in "c++ -std=c++17 examples/ranker.cc -o ranker", "cc -std=c11 c_library_checks.c -lm -o checks":
        subprocess.run(shlex.split(f"{command} -Wall -Wextra -Werror -pthread {flags}"), cwd=folder, check=True)
    return folder


def arguments_for(cluster):
    return [",".join(cluster.relay_addresses), cluster.credentials("reader")]


@pytest.fixture(scope="module")
def unusual():
    return Unusual()


@pytest.fixture(scope="module")
def cluster(unusual):
    """It has one host, so what one reader has seen is there for all."""
    with Cluster(TABLES, tls=True) as cluster:
        train(cluster, Model(), unusual=unusual)
        yield cluster


@pytest.fixture
def check(programs, cluster, reader, eventually):
    eventually(lambda: reader.lookup("users", [7]).found[0] and freshet.torch.load_dense(reader, "unusual", Unusual()))
    return lambda name: [programs / "checks", name, *arguments_for(cluster)]


@pytest.mark.parametrize("name", ["wrong_arguments", "threads", "forked"])
def test_a_c_program_gets_rows_or_an_error(check, name):
    subprocess.run(check(name), check=True)


def test_loading_the_library_changes_nothing_in_a_process(check):
    subprocess.run(["prlimit", "--nofile=256:", *check("untouched")], check=True)


def test_the_librarys_threads_take_no_signal_that_the_program_waits_for(check):
    subprocess.run(check("waits_for_signals"), check=True)


@pytest.mark.parametrize(
    "name",
    ["forks_during_the_first_call", "forks_after_a_failed_first_call", "has_large_handlers", "blocks_all_signals"],
)
def test_the_library_neither_hangs_nor_crashes_a_program_that(check, name):
    subprocess.run(check(name), check=True)


@pytest.mark.parametrize("name", ["serves_with_no_thread_to_spare", "opens_with_no_thread_to_spare"])
def test_a_program_at_its_limit_on_threads_gets_rows_or_an_error(check, name):
    ended = subprocess.run(check(name), capture_output=True, text=True, timeout=120)
    if ended.returncode == 77:
        pytest.skip("this machine enforces no limit on threads")
    assert ended.returncode == 0, ended.stderr


def test_a_library_that_lacks_its_go_part_says_so(check, programs, tmp_path):
    shutil.copy(programs / "lib/libfreshet.so", tmp_path)
    ended = subprocess.run(check("threads"), env={"LD_LIBRARY_PATH": tmp_path}, capture_output=True, text=True)
    assert "keep libfreshet-go.so in the folder of libfreshet" in ended.stderr


def test_a_tower_gives_its_tensors_by_name_and_only_to_a_ranker_that_fits(check, unusual):
    printed = torch.tensor(list(map(float, subprocess.check_output(check("towers")).split())))
    assert torch.equal(printed, torch.cat([unusual.first.weight.flatten(), unusual.norm.running_var]))


def test_a_cancelled_call_returns_while_its_host_is_stalled_and_writes_nothing_later(check, cluster):
    [host] = cluster.hosts
    with subprocess.Popen(check("stalled"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as program:
        try:
            for change in signal.SIGSTOP, signal.SIGCONT:
                assert program.stdout.readline() == b"ready\n"
                host.running.send_signal(change)
                os.waitid(os.P_PID, host.running.pid, os.WSTOPPED if change == signal.SIGSTOP else os.WCONTINUED)
                program.stdin.write(b"\n")
        finally:
            host.running.send_signal(signal.SIGCONT)
        assert program.wait() == 0


@pytest.mark.parametrize("name", ["expired", "held_up"])
def test_neither_towers_nor_rows_are_handed_over_past_the_bound(programs, name):
    with Cluster(TABLES, settings={"staleness": {"target": "2s", "bound": "6s"}}) as cluster:
        with Publisher(cluster.origin_addresses, "trainer") as publisher:
            freshet.torch.attach(publisher, [], {"tower": nn.Linear(1, 1, bias=False)}).close()
        subprocess.run([programs / "checks", name, cluster.relay_addresses[0], ""], check=True)


class Ranker:
    def __init__(self, programs, cluster, log):
        self.command, self.log, self.process = [programs / "ranker", *arguments_for(cluster)], log, None

    def start(self):
        """It ends at once if the region has no tower yet."""
        with self.log.open("w") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            self.process = subprocess.Popen(self.command, bufsize=0, **pipes)
        with contextlib.suppress(BrokenPipeError):
            if self.ask(REQUESTS[0]):
                return True
        self.close()
        return False

    def close(self):
        self.process.communicate()

    def ask(self, request):
        self.process.stdin.write(" ".join(map(str, request.tolist())).encode() + b"\n")
        return self.process.stdout.readline().decode()

    def scores_as(self, models):
        """Returns the releases that have answered, if each score is that of its release's model."""
        answers = [self.ask(request).split(maxsplit=1) for request in REQUESTS]
        assert all(name in models for name, _ in answers), answers
        expected = [models[name](REQUESTS)[at].item() for at, (name, _) in enumerate(answers)]
        assert [float(score) for _, score in answers] == pytest.approx(expected, abs=1e-4)
        return {name for name, _ in answers}


def test_a_cpp_ranker_answers_the_requests_that_it_has_when_it_is_told_to_stop(programs, check, cluster, tmp_path):
    [host], ranker = cluster.hosts, Ranker(programs, cluster, tmp_path / "log")
    assert ranker.start()
    with ranker.process as process:
        answer = ranker.ask(REQUESTS[0])
        host.running.send_signal(signal.SIGSTOP)
        try:
            process.stdin.write(3 * (" ".join(map(str, REQUESTS[0].tolist())).encode() + b"\n"))
            process.terminate()
        finally:
            host.running.send_signal(signal.SIGCONT)
        assert process.wait(60) == 0  # Its input is still open.
        assert process.stdout.read().decode() == 3 * answer
    assert not answer.startswith("error")


def test_a_cpp_ranker_scores_as_its_trainer_through_a_refresh_a_death_and_a_release(programs, eventually, tmp_path):
    with Cluster(TABLES, shards=2, copies=2, tls=True) as cluster:
        model, ranker = train(cluster, Model(), unusual=Unusual()), Ranker(programs, cluster, tmp_path / "log")
        eventually(ranker.start)
        with contextlib.closing(ranker):
            eventually(lambda: ranker.scores_as({"base": model}))
            before = model(REQUESTS)
            train(cluster, model, steps=5)
            assert not torch.allclose(model(REQUESTS), before, atol=0.01)
            eventually(lambda: ranker.scores_as({"base": model}))

            for host in cluster.hosts[:2]:  # One copy of each shard.
                host.kill()
                assert not any(ranker.ask(request).startswith("error") for request in REQUESTS)
            eventually(lambda: ranker.scores_as({"base": model}))
            for host in cluster.hosts[:2]:
                host.start()
            cluster.wait_until_ready()
            eventually(lambda: ranker.scores_as({"base": model}))

            models = {"base": model, "v2": release(cluster, "v2", Model())}
            eventually(lambda: ranker.ask(REQUESTS[0]).startswith("v2"))
            assert ranker.scores_as(models) == {"v2"}

            operate(cluster, "retire", "base", "--force")
            release(cluster, "v3", Model(mode="mean"))
            eventually(lambda: '"mode":"mean"' in ranker.log.read_text())
            assert ranker.scores_as(models) == {"v2"}
        assert ranker.process.returncode == 0
