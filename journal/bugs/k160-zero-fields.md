# An older process removed zero-valued fields from stored records

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** Every update converted all stored records to the caller's version, which omitted a primitive zero. A stored comparator or validator that reads by keyword then saw nil.

**Fix.** A Clojure record keeps the zero in its extension map. That alone would let a newer process add zeros to all older records, so a converted record that a function leaves unchanged is encoded as it was stored.

**Tests.** `stored-functions-see-a-zero-that-the-caller-has-no-field-for` and `an-update-does-not-convert-the-records-that-it-leaves-unchanged` failed without the fix.

**Cost.** Two more objects per converted record.
