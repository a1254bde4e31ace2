# A thousand trainers that open together can unseat the origin's leaders

**Open.** Found by a model that read the journal and the documents. Not attempted, and without a test. Nothing limits the openings under way. [The earlier measurements](../opening-a-thousand-trainers.md) come from `go test ./bench -run - -benchtime 1x -bench IntakeOpen`.
