# 1425: A trainer whose every row was refused left its tables open, and so blocked the way back to the old release

**Fixed.** A model that tested the clients found it.

**Symptom.** After a switch, a supervisor restarted the old release's trainer. It named no release, so its first row was refused. But its tables stayed open, and `freshet release promote base` failed from then on. A tower with renamed layers did the same.

**Cause.** The mirror opened its tables before either refusal could come.

**Fix.** The mirror checks its towers' layouts first, so `attach` itself raises. And its beginning says whether its rows will name their release, so the origin refuses that beginning as it would the rows.
A first publish that a guard refuses still leaves its tables open, as any interrupted one does, since some of its rows may have landed.

**Tests.** Without the fix, `attach` raised nothing in `test_a_tower_with_other_names_is_refused_before_its_tables_are_opened`, and the receipt changed in `test_after_a_switch_a_new_trainer_must_name_its_release`.
