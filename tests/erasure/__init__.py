"""The removal of deleted data from the files of the nodes."""
