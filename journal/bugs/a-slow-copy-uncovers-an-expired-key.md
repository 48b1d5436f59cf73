# A slow copy uncovers an expired key at the second site

Kind: a wrong answer at the second site. Status: open. Found by: [the model of the senders](../a-second-site.md), in one run of 200,000.

The first copy of an old version is on its way when the key's marker and versions expire at the first site. It lands on top of the marker's copy. The first site then has nothing of the key, so no later errand covers it again.
A sender that dies at that moment can do the same. Nothing is lost at either site. No fix has been tried.
