# Flask-PyMongo's transactions lost their retries

- **Found by** a model-run test of clients.
- **Symptom.** 44 of 200 correct transactions failed with 112 and no label.
- **Cause.** [The check of reruns](rerun-without-saved-changes.md) took every unknown library in a handshake for an object mapper.
- **Fix.** Flask-PyMongo is on the front's list of stateless libraries.
- **Test.** `take_no_stateless_library_for_a_mapper`, and the case `connectors.stateless_library_conflict`.
- **Failed attempt.** The front listed the mappers instead. A model-run check then lost saves with Mongoose under an
  application's own `driverInfo`, and `test_rerun_of_any_object_mapper_must_repeat_its_writes` needed a listed name. A silent
  loss is worse than an error, so every unknown library counts as a mapper again.
- **PHP.** The same check lost saves with the PHP driver, whose names are separated by slashes. The front now recognizes
  Doctrine and Laravel there, but no unknown name, because most are language bindings. The tests are in `driver.rs`.
- **Remaining.** An unlisted stateless library must opt out. Its rerun that takes another branch sends the same requests as
  an unlisted mapper's rerun that omits a save. Bunnet and ODMantic send no name.
- **Cost.** The reruns of a client that names only Flask-PyMongo are not checked.
