# One message of 90 MiB took 5 GB of an origin node

**Fixed.** Found by a model that tested guards, with a message of 31 million empty requests.

**Cause.** All of `more` was decoded before any was counted.

**Fix.** The origin's codec counts them in the wire bytes, at any depth, and refuses over 65,536. The Python publisher sends at most 32 for each group.

**Cost.** One pass over each message's tags. gRPC reports a codec's refusal as `INTERNAL`. A message of one-byte ids still takes eight times its size to decode.

**Test.** `test_a_message_of_too_many_requests_is_refused`.
