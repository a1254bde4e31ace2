# A host's refusal could outgrow gRPC's trailers

**Fixed.** It was a lead from a model that read the clients. The model that fixed it measured 12 KB at 4,096 partitions, where Python's gRPC may refuse more than 8 KiB. It was not shown on a cluster. The number of tables does not matter.

**Cause.** `NotReady` listed every ready partition, at two bytes each before base64.

**Fix.** Those after the first 1,024 go in a bitmap.

**Test.** `TestARefusalFitsInAnyCallersTrailersAndNamesEveryReadyPartition`.
