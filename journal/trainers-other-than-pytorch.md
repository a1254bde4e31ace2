# Trainers other than PyTorch

A trial as a new user found three things that stopped a Keras, JAX or Flink trainer.

| problem | cause | choice |
|---|---|---|
| Python could not fill a release. | A bulk publish was paced, but did not say so. | It says so. It records no load, because a fill is many calls and none is known to be the last. `release complete` is the operator's word, as for any plainly published table. |
| bfloat16 was refused as "not floating-point". | NumPy sees the type of `ml_dtypes` as raw bytes. | It is widened to float32, which is exact. The package does not depend on `ml_dtypes`. |
| The package could not be installed beside PyFlink 2.3 or TensorFlow 2.19. | They need protobuf 5, and PyFlink needs gRPC 1.65. Generated code refuses a runtime that is older than its generator. | The code is generated by `grpcio-tools` 1.65.5, in an environment of the oldest dependencies. Four files of tests run there too. |

That run was worth having at once. gRPC 1.65 has other words for a certificate of the wrong role, so a publisher that was given relays waited for a minute, and then timed out without the cause.

The price is that `make generate` and the `python` suite need Python 3.11 or 3.12, for which those old versions have wheels.
