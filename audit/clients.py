"""Lends the Python client to the audit. Each line in is a call, and each line out is the outcome of one.

The audit takes all times itself, before a call is written and after its outcome is read. See python.go.
"""

import base64
import json
import sys
import threading

import freshet
import numpy as np
import overhear

output = threading.Lock()
clients = {}
batches = {}


def text(values):
    return base64.b64encode(values.tobytes()).decode()


def open_publisher(call):
    clients[call["Client"]] = freshet.Publisher(
        call["Addresses"], call["Writer"], tls=call["TLS"], timeout=call["Timeout"]
    )


def open_reader(call):
    clients[call["Client"]] = freshet.Reader(call["Addresses"], tls=call["TLS"], timeout=call["Timeout"])


def close(call):
    clients.pop(call["Client"]).close()


def prepare(call):
    """Rounds a batch, so that the audit knows its bytes before it is sent."""
    publisher, ids = clients[call["Client"]], np.array(call["IDs"], np.uint64)
    weights = np.array(call["Weights"], np.float32).reshape(len(ids), -1)
    batch = publisher.round(call["Table"], ids, weights)
    batches[call["Client"]] = batch
    return {"Values": text(batch.values)}


def submit(call):
    """Queues the prepared batch, and returns the function that waits for it."""
    receipt = clients[call["Client"]].submit_batch(batches.pop(call["Client"]))
    return lambda: {"Versions": receipt.wait().tolist()}


def delete(call):
    return {"Versions": clients[call["Client"]].delete(call["Table"], np.array(call["IDs"], np.uint64)).tolist()}


def columns(rows):
    return {
        "Values": text(rows.values),
        "Versions": rows.versions.tolist(),
        "Found": rows.found.tolist(),
        "Answered": rows.answered.tolist(),
    }


def lookup(call):
    """Calls lookup for one table, and lookup_many for more."""
    reader, outcome = clients[call["Client"]], {}
    ids = {query["Table"]: np.array(query["IDs"], np.uint64) for query in call["Queries"]}
    try:
        tables = reader.lookup_many(ids) if len(ids) > 1 else {table: reader.lookup(table, ids[table]) for table in ids}
    except freshet.UnansweredError as error:
        tables, outcome["Err"] = error.tables, "; ".join(map(str, error.failures))
        outcome["Statuses"] = [base64.b64encode(status).decode() for status in overhear.heard.statuses()]
    return outcome | {"Tables": {table: columns(rows) for table, rows in tables.items()}}


def reply(call, work):
    """Reports the outcome of work. If that is a function, it reports twice: at once, and when that has returned."""
    try:
        outcome = work() or {}
    except Exception as error:
        expected = isinstance(error, (freshet.FreshetError, TimeoutError))
        outcome = {"Err": repr(error), "Fenced": isinstance(error, freshet.FencedError), "Unexpected": not expected}
    with output:
        print(json.dumps({"Call": call["Call"], **({"More": True} if callable(outcome) else outcome)}), flush=True)
    if callable(outcome):
        reply(call, outcome)


overhear.overhear_all_connections()
operations = {f.__name__: f for f in (open_publisher, open_reader, close, prepare, submit, delete, lookup)}
for line in sys.stdin:
    call = json.loads(line)
    threading.Thread(target=reply, args=(call, lambda c=call: operations[c["Op"]](c)), daemon=True).start()
