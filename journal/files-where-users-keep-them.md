# Files where users keep them

Checkpoints lie in object stores, in the format that `torch.distributed.checkpoint` writes by default, under names such as `model.embedding_bags.users.weight`. An import took none of the three.

## S3

| option | outcome |
|---|---|
| Download, and import the copy | Rejected. It needs 3 TB of local disk. |
| minio-go | Smaller, but the order in which credentials are looked for would have been ours to write. |
| **The AWS SDK, with ranged reads** | One call finds the credentials as every other tool does. Each read names the object's ETag, so a replaced object fails as a changed file does. |

The checksums are verified with reads of 256 KiB, which would have been 256 requests a file. Ranges therefore double, up to 16 MiB.
An export already wrote each file under a temporary name and renamed it. In a bucket that rename is the upload, so the code that resumes did not change.
There is no lock. One made of a conditional write would outlive a killed export, and stop the very run that should resume it.

## `.distcp`

| option | outcome |
|---|---|
| A Python command that converts it | Rejected. It needs PyTorch where the import runs, and a second copy of the model. |
| **Read the pickles in Go** | gopickle, with one inert type for every class, so nothing in a file is run. |

Each chunk is a zip archive with its values uncompressed, so it is read in place, like a shard of safetensors. The `.metadata` gives whole shapes and all files, so `--ranks` is not needed.

The first guess was that chunks are always contiguous. They are not: a transposed tensor keeps its strides, and would have been imported scrambled, with the right shape.
So each chunk's own pickle is read too, and such a tensor is refused. The archives' CRCs are not checked. PyTorch can be told to write none.

## Times

A million rows of 128 fp16, twice each. The cluster, the command and SeaweedFS shared two cores. The origin already had the rows, so an import only read and compared them, and found every one equal.

| files | import, s | export, s |
|---|---|---|
| one safetensors file | 4.2, 4.1 | |
| `.distcp`, behind 2.3 GB of an optimizer's state | 3.2, 3.6 | |
| a local export | 3.8, 3.2 | 1.7, 1.9 |
| an export in S3 | 6.5, 6.2 | 5.0, 4.5 |

A distant store was not tried. Six reads of 8 MiB are in flight at a time, each after a request for the object's ETag.

## Names

A table that no tensor names outright takes the one module of its name. With two, such as a model and its moving average, the import stops as before.
Only tensors that belonged to no table are considered, so no import that named its tables changes. An optimizer's state repeats its parameters' names, and would have been joined into the tower. It is left out by its own name.

Two refusals in `checkpoints_test.go` changed: a folder of `.distcp` is now imported, and a single such file names its folder as the remedy.

## Input as people type it

Durations use go-str2duration, after spelt-out units are shortened. `15M` stays refused, since it may mean months. Dropping spaces made `1 30m` 130 minutes, so that is refused too.
Ids on the command line went through `ParseUint` with base 0, which read `010` as 8, and looked up the wrong row. They are now decimal unless they begin with `0x`.
