# A validator that printed a record refused valid writes

**Found** by a model that wrote none of the code, testing the core.

**Symptom and cause.** `reset!` was refused with the advice to use `pr-str`. The validator ran with the caller's extension table, which has no print methods unless the caller's code prints.

**Fix.** The validator's stored methods fill in those that the caller's table lacks.

**Test.** `validator-prints-with-its-own-print-methods` failed without the fix.

**Cost.** A merge of the tables and an encoding of the value per run of such a validator.
