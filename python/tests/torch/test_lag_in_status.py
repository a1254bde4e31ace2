"""`freshet status` shows each writer's last publish, and how far its mirror is behind."""

import json
import subprocess
import threading

from torch import nn

import freshet.torch


def test_status_shows_a_mirror_that_is_held_up_and_then_closed(cluster, publisher, eventually):
    def status(*flags):
        command = ["freshet", "status", "--config", cluster.config, *flags]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def is_behind():
        mirrors = [writer.get("mirror", {}) for writer in json.loads(status("--json") or "{}").get("writers", [])]
        return any(mirror and float(mirror["behind"].rstrip("s")) > 1 for mirror in mirrors)

    users, may_go_on = nn.Embedding(4, 8), threading.Event()
    may_go_on.set()
    with freshet.torch.attach(publisher, [], {"users": users}, on_published=lambda *_: may_go_on.wait()) as mirror:
        mirror.flush()
        may_go_on.clear()
        try:
            with mirror.step():
                users.weight.data += 1
            eventually(is_behind)
        finally:
            may_go_on.set()
    eventually(lambda: any(line.startswith("trainer ") and " ago " in line for line in status().splitlines()))
    eventually(lambda: "closed" in status())
