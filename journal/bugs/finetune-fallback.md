# `finetune` can export a model that is worse on the held-out episodes

**IDs:** model 23. **Found by:** a model listing what the journal and the manual admit. **Status:** no bug.

The test below reproduces it. It happens only if neither the published model nor any checkpoint beats predicting no change there. Such episodes cannot rank the models, so the training episodes decide ([measurements](../site-adaptation.md)). The command prints both ratios as measured, and warns. If the published ratio is below 1, the export is never worse.

**Test.** `tests/site/test_site_model.py::test_held_out_episodes_that_nothing_predicts_do_not_discard_the_tuning`
