# A network card's VLAN filter could drop the process bus

**Found by** an independent tester (a model), by reading. It was not reproduced: a veth pair has no such filter.

**Cause.** The packet socket asked for all-multicast mode. In that mode, a card with `rx-vlan-filter` passes only the VLANs that the host
has configured. Linux expects a driver to pass every tag only in promiscuous mode.

**Fix.** A receiving socket asks for promiscuous mode. The kernel then also sees the unicast frames that the switch floods to the port.

**Test.** `PacketSocketTest.BothEndsBindToAnInterfaceThatIsCreatedAgain` checks the mode and receives a tagged frame.
