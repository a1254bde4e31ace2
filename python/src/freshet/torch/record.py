"""What a tower's trainer says of its embeddings: their sizes, and the options that change their output.
It also has the digests of unsaved.py.

The record is at the front of the tower's row of tags, in pieces as long as a tag:

    _MAGIC | the row's last tag | the length of the text | the text, as JSON under zlib | zeros

To a writer that knows nothing of it, these are the oldest tags. Such a writer adds a tag at the end, and so voids the
record: weights that are imported are never judged by what an earlier trainer has said.
"""

import json
import zlib
from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

#: By name. Two sides are compared only in those that both have. A growing table has None for num_embeddings.
Facts: TypeAlias = dict[str, Any]
#: By the table's name, without its release.
Record: TypeAlias = Mapping[str, Facts]

_MAGIC = b"trained\x01"
_PIECE = len(_MAGIC)
#: The most bytes that a table's receipt carries for its readers.
_MOST_PACKED = 256
#: The place of the buffers' facts, since all other keys are tables' names.
_BUFFERS = ""


def with_buffers(facts: dict[str, Facts]) -> Record:
    return {_BUFFERS: {"unsaved": facts}} if facts else {}


def buffers_in(record: Record) -> dict[str, Facts]:
    return dict(record.get(_BUFFERS, {}).get("unsaved", {}))


def options_of(embedding: Any) -> Facts:
    """Of an nn.Embedding or nn.EmbeddingBag, or of a stand-in for one. Outside a bag, padding changes no output."""
    facts: Facts = {"max_norm": None}
    if embedding.max_norm is not None:
        facts = {"max_norm": float(embedding.max_norm), "norm_type": float(embedding.norm_type)}
    if hasattr(embedding, "include_last_offset"):
        padding = embedding.padding_idx
        facts |= {"mode": embedding.mode, "padding_idx": None if padding is None else int(padding)}
    return facts


def order_in(configs: Sequence[Any], table: str) -> Facts:
    """Where a table's columns are in the output of a TorchRec collection that has these configurations."""
    place = [config.name for config in configs].index(table)
    return {"place_in_collection": place, "feature_names": list(configs[place].feature_names or [table])}


def check_one_matches(table: str, stand_ins: Sequence[Facts], trained: Facts) -> None:
    """A table's other stand-ins may be for modules that are tied to the mirrored one."""
    differences = [_difference(facts, trained) for facts in stand_ins]
    if all(differences):
        raise ValueError(
            f"the stand-in for table {table!r} has {differences[0]}: give stand_in a module like the trainer's. "
            "If it is for another module with the same weight, put both stand-ins in one Ranker. "
            "If its collection has other tables or another order on purpose, attach with any_column_order=True"
        )


def check_unchanged(record: Record, earlier: Mapping[str, bytes]) -> None:
    """Raises ValueError if a trainer's modules are unlike those in their tables' receipts, given by full name.

    Rankers get rows before they hear of new options, and would score them in the old way. A vocabulary may grow.
    """
    for table, options in earlier.items():
        name = table.partition("@")[0]
        ours = record.get(name, {}) | {"num_embeddings": None}
        if difference := _difference(ours, unpack(options), "its last trainer had"):
            raise ValueError(
                f"the module for table {name!r} has {difference}, so running rankers would score its rows wrongly: "
                "build it as before, or train it as a new release, which `freshet release create` makes"
            )


def _difference(ours: Facts, trained: Facts, theirs: str = "its trainer") -> str | None:
    for name in sorted(ours.keys() & trained.keys()):
        is_open = name == "num_embeddings" and None in (ours[name], trained[name])
        pads_outside_the_table = name == "padding_idx" and (ours[name] or 0) >= 2**63
        is_renamed = name == "feature_names" and set(ours[name]) != set(trained[name])
        if ours[name] != trained[name] and not (is_open or pads_outside_the_table or is_renamed):
            return f"{name}={ours[name]!r}, and {theirs} {name}={trained[name]!r}"
    return None


def following(earlier: Record, record: Record) -> Record:
    """A table that has grown under some mirror is a vocabulary, of which a ranker may know more or less.

    One that a new trainer merely begins with another size may have as many buckets of a hash.
    """
    growing = {table for table, facts in earlier.items() if _is_growing(facts)}
    return {table: facts | {"num_embeddings": None} if table in growing else facts for table, facts in record.items()}


def _is_growing(facts: Facts) -> bool:
    return facts.get("num_embeddings", 0) is None


def pack(facts: Facts) -> bytes:
    """For a table's receipt, which is how they reach a ranker that has no tower. Only features' names may not fit."""
    packed = zlib.compress(json.dumps(facts).encode())
    if len(packed) > _MOST_PACKED and "feature_names" in facts:
        return pack({name: value for name, value in facts.items() if name != "feature_names"})
    return packed


def pack_all(record: Record, earlier: Mapping[str, bytes]) -> dict[str, bytes]:
    """Given the options in some tables' receipts, by full name, returns those that they should have."""
    names = {table: table.partition("@")[0] for table in earlier}
    record = following({names[table]: unpack(options) for table, options in earlier.items()}, record)
    return {table: pack(record[name]) if name in record else b"" for table, name in names.items()}


def unpack(options: bytes) -> Facts:
    """Undoes pack. A table that no mirror has filled has no facts."""
    facts: Facts = json.loads(zlib.decompress(options)) if options else {}
    return facts


def join(record: Record, tags: list[bytes]) -> list[bytes]:
    if not record:
        return tags
    text = zlib.compress(json.dumps(record).encode())
    pieces = [text[start : start + _PIECE].ljust(_PIECE, b"\0") for start in range(0, len(text), _PIECE)]
    return [_MAGIC, tags[-1], len(text).to_bytes(_PIECE), *pieces, *tags]


def split(row: list[bytes]) -> tuple[Record, list[bytes]]:
    """Undoes join. The record is empty if the row has none, or a void one."""
    if row[:1] != [_MAGIC]:
        return {}, row
    _, last_tag, length, *rest = row
    size = int.from_bytes(length)
    tags = rest[-(-size // _PIECE) :]
    return json.loads(zlib.decompress(b"".join(rest)[:size])) if tags[-1:] == [last_tag] else {}, tags
