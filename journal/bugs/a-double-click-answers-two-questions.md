# A double click on Replace overwrites a second object

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

With two uploaded files whose names existed, the second question opened under the pointer and took the second click, in 5 of 5 tries.

## Cause

A dialog took any click from the moment that it opened.

## Fix

In every dialog the buttons ignore the later clicks of a series. A question's choices are also disabled for its first half second, as two taps may count as single clicks.

## Where else it was sought

All dialogs come from `ask`, which has the guard. So a double click on Create can no longer close the one that shows a new key's secret.

## Test

`a_double_click_answers_one_question` (`cairn/tests/console/main.rs`), in Chromium. It fails on fa590a3d.

## Cost

A question cannot be answered for half a second.
