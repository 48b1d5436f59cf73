# A crash leaves a spare on flash

Kind: wasted room. Status: open. Found by: [a tester](../trying-to-break-the-flash-log.md). It has no test yet.

After a kill, each disk has a full-size `spare-` file beside its log: 129 MiB where there were 65.
`Flash::tend` makes a spare for a disk that has named no area. It seems to run before recovery has named the old one, and from then on leaves the spare alone.
To remove it needs care, since a takeover names its area first and renames the spare afterwards.
