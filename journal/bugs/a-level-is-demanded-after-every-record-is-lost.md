# The simulator demands a feature level of which no record is left

Found by fresh seeds of `upgrades`: 381047843699840, 496743524839417 and 496743524841954 on commit 13063706, about one in 3,000. **Fixed.** The check was wrong, and Cairn was not.

## How it showed

"The cluster went back from feature level 3 to feature level 1."

## Cause

The check let the level go only if one fault restored the registry and every machine at once. In these runs, several faults did the same in turn.

## Fix

The check now goes by what is stored, as the others do. The level may be lower only if a drive had flushed it, and at some moment faults had taken it from the registry and from every folder and drive. All three seeds meet that.
It also covers every raise in a scene now. The excuse for a lost mode of versioning asks the same.

## Test

`a_level_may_be_forgotten_if_faults_take_every_record_of_it`, and `but_not_if_the_nodes_erase_theirs`.
