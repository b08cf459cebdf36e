# `verify --repair` replaced whole files during a read outage

Fixed. Found by a model testing 535f446.

**How it showed.** Three files that gave EIO were replaced by empty ones.

**Cause.** Any failure counted as damage, and the new files were built from what could be read.

**Fix.** A failed read is kept apart from damage. That copy is `unreachable`, and no draft takes a file's place if any read has failed while it was made.

**Test.** `JobDamage.ARepairReplacesNothingWhileAFileCannotBeRead`. A first test, with a short outage at each call in turn, passed without the fix, and a stricter form of it took a minute.

**Cost.** A file with a bad sector must be moved away before the job can be repaired.
