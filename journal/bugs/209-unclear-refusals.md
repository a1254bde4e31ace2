# A causal mask is refused without its name, and two kinds of sound export are refused

**Fixed.** Found by a model that tested the adapters. The error named only a row. An export with a shared layer, or with a plain tensor, was refused for a false reason.

**Cause.** The infinity was found in the joined row. A loaded export has other ties and buffers than its model.

**Fix.** `attach` and `freshet import` name the tensor and the remedy. A Ranker ties a loaded export's tensors again where they share memory, and keeps its copies from making weights of plain tensors.

**Test.** `test_a_mirror_names_a_mask_that_no_table_takes`, `test_an_import_names_a_mask_that_no_table_takes`, `test_a_loaded_export_is_served`.

**Cost.** None.
