# L302: a saved LP or MPS revision could not be loaded back

- **Found by** an independent test of the connectors.
- **How it showed.** `revise` of the copy that `load --replace` had saved asked for the model's file. Beside that file it
  exited 0, and a unit of 100 MW in the saved model was committed at 260.
- **Cause.** The file that `model_file` names was always read, and overwrote the copy's `packed_model`.
- **Fix.** A file with a `packed_model` keeps it. It is rejected if another model of that name lies beside it.
- **Test.** `tests/study/test_saved_model.py`. The finder's script passes with the new name of saved copies.
