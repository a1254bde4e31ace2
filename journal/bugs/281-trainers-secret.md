# The trainers' Secret held another model's certificate

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** With a second model, publishes to the base model with `freshet-trainer` were denied.

**Cause.** Secrets were keyed by role, so the last model's files overwrote the rest.

**Fix.** Each model has `freshet-trainer-MODEL`. A name that Kubernetes would refuse gets a digest, so that `ads_2` and `ads-2` stay apart.

**Tests.** `TestEachModelsTrainersHaveASecretOfTheirOwn`.
