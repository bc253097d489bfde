// Package hypervisor runs one node of three in a real QEMU guest, and pauses and reverts the guest.
//
//	apt-get install qemu-system-x86 qemu-utils busybox-static linux-image-amd64
//	go test -tags long -timeout 30m ./test/hypervisor
//
// The guest is emulated in software, so it needs neither root nor KVM. It boots the kernel in /boot, or in the
// unpacked kernel package that $EBB_GUEST_KERNEL names, and keeps its data in memory.
package hypervisor
