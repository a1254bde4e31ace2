# A killed caller's `Publish` without `lifetime_ms` overwrote a later row

- **Found by** a model that read the journal, where it was [open](778-plain-publish-without-a-lifetime.md). Such a request could also land after its caller had waited out its expiry, if the whole group had been frozen.
- **Cause.** The request did not say when it was sent, so it was taken to have been sent just now.
- **Fix.** The readings that such callers get are dated: their `clock` is the process's id plus their milliseconds. The caller hands it back in `expires`, and cannot have sent the request before it had that reading. The request is then judged like any other. A frozen clock changes nothing about that, since a write in the same millisecond overtakes too.
- **What lost.** Dating every reading would have been simpler. But the Go and Python clients compare clocks to tell a slow request from a new leader, so answers on a stream are dated only for requests without the field.
- **Cost.** Such a caller can now be refused as overtaken, or with `ABORTED` if its reading is from before a change of leader. It must send the request again with the trailer's reading. The changelog says so.
- **Tests.** `TestAPlainPublishThatDoesNotSayWhenItWasSentLandsOverNoLaterRow` was expected to fail, with "has landed over the successor's row". Its twin for streams is beside it. `TestAWriteInTheMillisecondOfARequestsSendingOvertakesIt` has the frozen clock. No test freezes three real nodes.
