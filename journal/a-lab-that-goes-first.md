# A lab that goes first

**The problem.** On a crowded machine most runs were void: the trainer fell over 2 s behind, while the readers were under 1 s late.
Four runs of four failed so, at 64 MB on six slow cores.

**A wrong guess.** We blamed the table that maps a slice's rows to the model's, which had just been added. In a profile it is about 2% of the lab's time,
and the record's reads from memory are 23%. The lab as a whole takes a fifth of what a run does, so no tuning there could make room.

The trainer is one goroutine, and never gets more than one thread's share. Hundreds of the servers' threads were waiting for the same cores.

| option | verdict |
|---|---|
| allow more lateness | a late trainer's rows pile up and coalesce, so it plays another workload |
| cores set aside for the lab | the right number depends on the size and the machine, and idle ones are wasted; not built |
| make the servers nicer | they would then also yield to everything else on the machine; not built |
| raise the lab's priority, and start the servers at the usual one | chosen. Real trainers and rankers do not share cores with Freshet either |

`direct` at 64 MB with 15 minutes each of warm-up and measuring, all four at once, on a machine whose random reads took 700 ns:

| cores | before: the trainer's lateness; mean staleness | after |
|---|---|---|
| 4 | 107 s; void, at 321 s | under 2 s; 46 s, with 82% of the budget used |
| 5 | 39 s; void, at 196 s | under 2 s; 38 s, with 87% |

These are starved servers, and on enough cores the mean is 22 s. Such a run now checks the promises under the load that it claims.
Its figures could pass for Freshet's own, so the report has a note when the cores were over 80% busy.
