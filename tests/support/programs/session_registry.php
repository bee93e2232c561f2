<?php
// Reruns a transaction without its save, as an object mapper does, and prints the commits' error codes as JSON.
// Usage: php session_registry.php URI LIBRARY_NAME.
use MongoDB\Driver\{BulkWrite, Manager, Query};

$manager = new Manager($argv[1], [], ["driver" => ["name" => $argv[2], "version" => "1"]]);

function incrementValue(Manager $manager, int $id, array $options): void
{
    $write = new BulkWrite();
    $write->update(["_id" => $id], ['$inc' => ["value" => 1]]);
    $manager->executeBulkWrite("user_a.entries", $write, $options);
}

$session = $manager->startSession();
$codes = [];
foreach ([true, false] as $isFirstAttempt) {
    $session->startTransaction();
    $manager->executeQuery("user_a.entries", new Query(["_id" => 0]), ["session" => $session])->toArray();
    if ($isFirstAttempt) {
        incrementValue($manager, 1, ["session" => $session]);
        incrementValue($manager, 0, []);
    }
    try {
        $session->commitTransaction();
        $codes[] = 0;
    } catch (MongoDB\Driver\Exception\ServerException $error) {
        $codes[] = $error->getCode();
    }
}
echo json_encode($codes);
